#pragma once

#include "directory/term/term.h"

namespace pagepool::directory {

/// Remembers takeovers and fences for the sake of clients that join after them: an earlier attempt that has
/// hung, or a copy of a fenced client's handle. Below format level 7 it remembers nothing.
class Latecomers {
 public:
  explicit Latecomers(Term& term) : term_(term) {}

  void on_taken_over(const ClientRecord& taker);
  /// Whether a later attempt of its job has taken over its name, one that covers it, or one that it covers.
  [[nodiscard]] bool is_superseded(const ClientRecord& taker) const;

  /// `client` is a first id.
  void on_fenced(ClientId client);
  void on_job_fenced(const std::string& job, ClientId newest);
  [[nodiscard]] bool has_fenced_origin(const Enrol& enrol) const;

 private:
  void raise(const Bar& bar);

  Term& term_;
};

}  // namespace pagepool::directory
