#include "common/timeline_page.h"

#include <absl/strings/str_replace.h>

#include "timeline_template.h"

namespace roamlink {

std::string render_timeline_page(const Json& timeline) {
  // Without a literal "<", no label can end the script element that holds the data.
  const std::string data = absl::StrReplaceAll(format_json(timeline), {{"<", "\\u003c"}});
  return absl::StrReplaceAll(std::string(kTimelineTemplate), {{"@TIMELINE_DATA@", data}});
}

}  // namespace roamlink
