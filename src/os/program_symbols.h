#pragma once

#include <string_view>

namespace taketurns {

/// Whether the executable itself imports or exports this symbol. It allocates nothing, and works before main().
bool program_names_symbol(std::string_view name) noexcept;

}  // namespace taketurns
