#pragma once

#include "directory/serving/client_index.h"
#include "directory/term/term.h"

namespace pagepool::directory {

/// Knows which job each client belongs to.
///
/// Below format level 4 a job cannot be stored, so it is known only from the client's Enrol to this leader.
/// A program of release 0.3.0 never tells its job. Either way the job is *untold*, which is not the same as
/// having none.
class ClientJobs {
 public:
  ClientJobs(Term& term, const ClientIndex& index) : term_(term), index_(index) {}

  /// Takes the job of a client whose levels are in `record`, before that is recorded. True if it has changed
  /// the record.
  bool on_enrol(ClientRecord& record, const std::string& job);
  void on_retired(ClientId id) { unstored_.erase(id); }
  /// Stores some of the jobs that were told before the pool reached level 4.
  void run();

  /// Empty if the client has none, and null if it is untold.
  [[nodiscard]] const std::string* job_of(const ClientRecord& client) const;
  /// Job `17` includes job `17/step2`. A client with no job, or an untold one, goes by its name: `17/0`.
  [[nodiscard]] bool is_in(const ClientRecord& client, const std::string& job) const;
  /// Whether both are known to have a job, and not the same one. Only then may they share a name.
  [[nodiscard]] bool are_apart(const ClientRecord& one, const ClientRecord& other) const;

 private:
  Term& term_;
  const ClientIndex& index_;
  absl::btree_map<ClientId, std::string> unstored_;
};

}  // namespace pagepool::directory
