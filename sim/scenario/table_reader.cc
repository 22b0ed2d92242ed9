#include "sim/scenario/table_reader.h"

#include <fmt/format.h>

#include <algorithm>

namespace roamlink::sim {

std::string format_location(const toml::source_region& source) {
  return fmt::format("{}:{}", source.path ? *source.path : "scenario", source.begin.line);
}

void TableReader::require_key(std::string_view key) const {
  if (!has_key(key)) throw_error(key, "this key is required");
}

void TableReader::throw_error(std::string_view key, std::string_view problem) const {
  const toml::node* node = table_->get(key);
  const toml::source_region& source = node != nullptr ? node->source() : table_->source();
  throw ScenarioError(
      fmt::format("{}: {}: {}", format_location(source), get_key_path(key), problem));
}

void TableReader::reject_unknown_keys() const {
  for (const auto& [key, node] : *table_) {
    if (known_keys_.contains(key.str())) continue;
    throw_error(key.str(),
                fmt::format("unknown key; expected one of: {}", fmt::join(known_keys_, ", ")));
  }
}

void TableReader::accept_all_keys() {
  for (const auto& [key, node] : *table_) known_keys_.emplace(key.str());
}

void TableReader::read_choices(std::string_view key, std::vector<std::size_t>& output,
                               std::span<const std::string_view> names) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return;
  output.clear();
  for (const toml::node& element : get_array({*node, key, {}})) {
    output.push_back(find_name({element, key, {}}, names));
  }
}

void TableReader::read_table(std::string_view key, const std::function<void(TableReader&)>& visit) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return;
  if (!node->is_table()) throw_error(key, "expected a table");
  TableReader reader(*node->as_table(), get_key_path(key));
  bool is_enabled = true;
  reader.read("enabled", is_enabled);
  if (!is_enabled) return;
  visit(reader);
  reader.reject_unknown_keys();
}

void TableReader::read_named_tables(
    std::string_view key, const std::function<void(const std::string&, TableReader&)>& visit) {
  read_table(key, [&](TableReader& parent) {
    for (const auto& entry : *parent.table_) {
      const std::string name(entry.first.str());
      if (name == "enabled") continue;
      parent.read_table(name, [&](TableReader& reader) { visit(name, reader); });
    }
  });
}

const toml::node* TableReader::find_node(std::string_view key) {
  known_keys_.emplace(key);
  return table_->get(key);
}

std::size_t TableReader::find_name(const Input& input,
                                   std::span<const std::string_view> names) const {
  std::string name;
  convert(input, name);
  const auto match = std::ranges::find(names, name);
  if (match == names.end()) {
    throw_error(input.key, fmt::format("unknown value \"{}\"; expected one of: {}", name,
                                       fmt::join(names, ", ")));
  }
  return static_cast<std::size_t>(match - names.begin());
}

const toml::array& TableReader::get_array(const Input& input) const {
  if (!input.node.is_array()) throw_error(input.key, "expected an array");
  return *input.node.as_array();
}

std::string TableReader::get_key_path(std::string_view key) const {
  return path_.empty() ? std::string(key) : fmt::format("{}.{}", path_, key);
}

void TableReader::convert(const Input& input, bool& output) const {
  if (!input.node.is_boolean()) throw_error(input.key, "expected true or false");
  output = input.node.as_boolean()->get();
}

void TableReader::convert(const Input& input, double& output) const {
  const std::optional<double> value = input.node.value<double>();
  if (!value) throw_error(input.key, "expected a number");
  const bool is_in_range = *value >= input.bounds.low && *value <= input.bounds.high;
  if (!is_in_range) {
    throw_error(input.key, fmt::format("{} is outside the range {} to {}", *value, input.bounds.low,
                                       input.bounds.high));
  }
  output = *value;
}

void TableReader::convert(const Input& input, std::string& output) const {
  if (!input.node.is_string()) throw_error(input.key, "expected a string");
  output = input.node.as_string()->get();
}

void TableReader::convert(const Input& input, std::filesystem::path& output) const {
  std::string text;
  convert(input, text);
  const toml::source_path_ptr& source = input.node.source().path;
  output = std::filesystem::path(source ? *source : "").parent_path() / text;
}

void TableReader::convert(const Input& input, Duration& output) const {
  double value = 0;
  convert(input, value);
  if (input.key.ends_with("_ms")) value /= 1e3;
  if (input.key.ends_with("_us")) value /= 1e6;
  output = std::chrono::round<Duration>(std::chrono::duration<double>(value));
}

}  // namespace roamlink::sim
