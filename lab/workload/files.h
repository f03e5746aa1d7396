// Whole files. These throw Error(storage) with the path and the cause.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "os/descriptor.h"

namespace taketurns {

std::string read_file(const std::filesystem::path& path);
/// Makes the file's folder if need be. A reader sees the old contents or the new, never a part.
void write_file(const std::filesystem::path& path, std::string_view text);
/// For a path that the user named. Like write_file(), but writes through a link, pipe or device in place of replacing
/// it.
void write_output(const std::filesystem::path& path, std::string_view text);
void make_folder(const std::filesystem::path& folder);
/// Creates the folder if needed, and locks other runs out of it until the result is closed.
Descriptor lock_folder(const std::filesystem::path& folder);

/// Whether the file begins with `start`, as far as it goes. A power cut can leave a new one short, or with zeros.
bool begins_as(const std::filesystem::path& file, std::string_view start);

}  // namespace taketurns
