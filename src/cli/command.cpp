#include "cli/command.h"

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <charconv>
#include <cmath>
#include <map>
#include <nlohmann/json.hpp>

#include "base/standard_error.h"
#include "pagepool/pagepool.hpp"
#include "protocol/names.h"
#include "runtime/units.h"

namespace pagepool {

struct Command::Program {
  CLI::App app{"A pool of memory servers that programs read and write in 4 KiB pages.", "pagepool"};
  Invocation invocation;
  std::map<const CLI::App*, Action> actions;
};

namespace {

double parse_real(std::string_view text) {
  double value = 0;
  const auto [rest, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc{} || rest != text.end() || !std::isfinite(value)) {
    throw Error(Status::invalid, fmt::format("'{}' is not a number", text));
  }
  return value;
}

CLI::Option* add_option(CLI::App& app, const std::string& name, const Command::Target& target,
                        const std::string& help) {
  const auto store = [name, store = target.store](const CLI::results_t& texts) {
    try {
      for (const std::string& text : texts) {
        // A script's variable that is not set must not pass for an option that was left out.
        if (text.empty()) throw Error(Status::invalid, "it must not be empty");
        store(text);
      }
    } catch (const Error& error) {
      throw CLI::ValidationError(name, error.what());
    }
    return true;
  };
  CLI::Option* option = app.add_option(name, CLI::callback_t(store), help)->type_name(target.kind);
  if (target.repeats && name.starts_with('-')) option->take_all();
  if (target.repeats && !name.starts_with('-')) option->expected(1, -1)->allow_extra_args();
  return option;
}

void add_common_options(CLI::App& app, Invocation& invocation) {
  add_option(app, "--config", invocation.config_path, "The pool's TOML file; otherwise $PAGEPOOL_CONFIG")
      ->type_name("FILE");
  app.add_flag_callback(
      "--json", [&invocation] { invocation.json = true; }, "Print the result, or the error, as JSON");
}

Exit exit_for(Status status) {
  switch (status) {
    case Status::invalid:
      return Exit::kUsage;
    case Status::retry:
    case Status::unavailable:
    case Status::in_doubt:
    case Status::lease_expired:
      return Exit::kUnavailable;
    case Status::denied:
      return Exit::kDenied;
    default:
      return Exit::kFailed;
  }
}

Exit fail(const Invocation& call, std::optional<Status> status, std::string_view message) {
  print_error(fmt::format("pagepool: {}\n", escape_c1_controls(message)));
  if (call.json) call.report({{"error", message}, {"status", status ? to_string(*status) : "failed"}}, "");
  return status ? exit_for(*status) : Exit::kFailed;
}

/// The innermost command that the command line names, and the words that name it.
std::pair<const CLI::App*, std::string> chosen(const CLI::App& program) {
  const CLI::App* app = &program;
  std::string words = app->get_name();
  while (!app->get_subcommands().empty()) {
    app = app->get_subcommands().front();
    words += " " + app->get_name();
  }
  return {app, words};
}

Exit parse_and_run(Command::Program& program, std::span<char*> arguments) {
  try {
    program.app.parse(static_cast<int>(arguments.size()), arguments.data());
  } catch (const CLI::Success& request) {
    program.app.exit(request);
    return Exit::kOk;
  } catch (const CLI::ParseError& error) {
    program.invocation.json = std::ranges::find(arguments, std::string_view("--json")) != arguments.end();
    // A misspelt option is the cause, even where CLI11 would first miss the one that was meant.
    const std::vector<std::string> unknown = program.app.remaining(true);
    const std::string cause =
        unknown.empty() ? error.what() : fmt::format("'{}' was not expected", unknown[0]);
    throw Error(Status::invalid, fmt::format("{}. See `{} --help`.", cause, chosen(program.app).second));
  }
  const CLI::App* app = chosen(program.app).first;
  if (const auto action = program.actions.find(app); action != program.actions.end()) {
    return action->second(program.invocation);
  }
  print_error(program.app.help());
  throw Error(Status::invalid, "name one of the subcommands above");
}

}  // namespace

void Invocation::report(const nlohmann::json& result, std::string_view text) const {
  const std::string output =
      escape_c1_controls(json ? result.dump(2, ' ', false, nlohmann::json::error_handler_t::replace) : text) +
      '\n';
  if (std::fwrite(output.data(), 1, output.size(), stdout) != output.size() || std::fflush(stdout) != 0)
    print_error(
        fmt::format("pagepool: cannot print the result: {}\n", std::generic_category().message(errno)));
}

Command::Target::Target(std::string& value)
    : Target("TEXT", value, [&value](const std::string& text) { value = text; }) {}

Command::Target::Target(uint32_t& value)
    : Target("N", value == 0 ? "" : std::to_string(value),
             [&value](const std::string& text) { value = parse_count(text, UINT32_MAX); }) {}

Command::Target::Target(uint64_t& value)
    : Target("N", value == 0 ? "" : std::to_string(value),
             [&value](const std::string& text) { value = parse_count(text); }) {}

Command::Target::Target(double& value)
    : Target("NUMBER", value == 0 ? "" : fmt::format("{}", value),
             [&value](const std::string& text) { value = parse_real(text); }) {}

Command::Target::Target(Duration& value)
    : Target("TIME", value == Duration::zero() ? "" : format_duration(value),
             [&value](const std::string& text) { value = parse_duration(text); }) {}

Command::Target::Target(Size& value)
    : Target("SIZE", value.bytes == 0 ? "" : format_size(value.bytes),
             [&value](const std::string& text) { value.bytes = parse_size(text); }) {}

Command::Target::Target(Address& value)
    : Target("HOST:PORT", value.port == 0 ? "" : format_address(value),
             [&value](const std::string& text) { value = parse_address(text); }) {}

Command Command::subcommand(const std::string& name, const std::string& help) const {
  CLI::App& app = *app_->add_subcommand(name, help)->footer("");
  add_common_options(app, program_->invocation);
  return {*program_, app};
}

Command Command::option(const std::string& name, const Target& target, const std::string& help) const {
  add_option(*app_, name, target, help)->default_str(target.initial);
  return *this;
}

Command Command::required(const std::string& name, const Target& target, const std::string& help) const {
  add_option(*app_, name, target, help)->required();
  return *this;
}

Command Command::flag(const std::string& name, bool& target, const std::string& help) const {
  app_->add_flag(name, target, help);
  return *this;
}

Command Command::footer(const std::string& text) const {
  app_->footer(text);
  return *this;
}

void Command::run(Action action) const { program_->actions[app_] = std::move(action); }

int run_program(std::span<char*> arguments, std::span<const Declaration> declarations) {
  Command::Program program;
  program.app.require_subcommand(0, 1);
  program.app.set_version_flag("--version", fmt::format("pagepool " PAGEPOOL_VERSION ", protocol {}, {}",
                                                        kProtocolVersion, format_levels(kLevels)));
  program.app.footer(
      "To try it:\n"
      "  pagepool up --dir /tmp/pool && export PAGEPOOL_CONFIG=/tmp/pool/pool.toml\n"
      "  pagepool region create scratch --size 1GiB\n"
      "  pagepool down --dir /tmp/pool\n\n"
      "Exit codes: 0 done, 1 refused or failed, 2 bad usage, 3 pool unavailable, 4 key denied.");
  add_common_options(program.app, program.invocation);
  for (const Declaration declare : declarations) declare(Command(program, program.app));
  try {
    const Exit outcome = parse_and_run(program, arguments);
    const bool printed = std::fflush(stdout) == 0 && std::ferror(stdout) == 0;
    return raw(outcome == Exit::kOk && !printed ? Exit::kFailed : outcome);
  } catch (const Error& error) {
    return raw(fail(program.invocation, error.status(), error.what()));
  } catch (const std::exception& error) {
    return raw(fail(program.invocation, std::nullopt, error.what()));
  }
}

}  // namespace pagepool
