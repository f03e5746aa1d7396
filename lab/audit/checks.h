// One check for each promise.
#pragma once

#include "audit/audit.h"

namespace taketurns {

Verdict check_exactly_once(const Run& run);
Verdict check_never_silent(const Run& run);
Verdict check_share_bound(const Run& run, const Figures& figures);
Verdict check_gain(const Scenario& scenario, const Figures& figures, const Figures* fair);

void add_breach(Verdict& verdict, std::string breach);
void add_note(Verdict& verdict, std::string note);
/// Does nothing to a verdict that is broken, or that has a reason already.
void leave_untested(Verdict& verdict, std::string reason);
/// A note on something that cannot be judged, after which the promise no longer counts as kept.
void add_doubt(Verdict& verdict, std::string reason, std::string note);
/// The same, for something that did fall short of the promise.
void add_unjudged_miss(Verdict& verdict, std::string reason, std::string note);

}  // namespace taketurns
