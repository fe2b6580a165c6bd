// Tools acquire, renew, commit, freeze and disconnect at random. A model that sees only the table's
// outputs checks that a volume never has two holders, and that no expired holder commits.
#include <random>

#include "fileserver/claims/claim_table.h"
#include "support/simulation.h"
#include "support/testing.h"

namespace cellfs::fileserver {
namespace {

class ClaimSimulation {
 public:
  explicit ClaimSimulation(uint64_t seed) : random_(seed) {}

  void run() {
    for (int step = 0; step < 500; ++step) {
      run_random_action();
      check_output();
    }
    table_.expire_claims(now_ += 1h);
    check_output();
    EXPECT_EQ(answer_count_, last_ticket_);
    EXPECT_TRUE(table_.list_claims().empty());
  }

 private:
  struct Model {
    uint64_t fencing_number = 0;  // 0: free.
    TimePoint expiry_time;
    uint64_t last_granted_ticket = 0;
  };

  void run_random_action() {
    const void* connection = &connections_[random_() % connections_.size()];
    const uint64_t choice = random_() % 10;
    if (choice < 3 || grants_.empty()) {
      table_.request_claim(++last_ticket_,
                           {.volume = VolumeId{random_() % 3},
                            .wait_deadline = now_ + random_() % 30 * 1s,
                            .connection = connection},
                           now_);
    } else if (choice == 3) {
      table_.drop_connection(connection, now_);
    } else if (choice == 4) {
      now_ += random_() % 8 * 1s;
    } else if (choice == 5) {
      table_.expire_claims(now_);
    } else {
      const ClaimGrant& grant = grants_.rbegin()[random_() % std::min<size_t>(grants_.size(), 8)];
      choice == 6 ? table_.release_claim(grant.request.volume, grant.fencing_number, now_)
                  : try_commit(grant);
    }
  }

  void try_commit(const ClaimGrant& grant) {
    Model& model = models_[grant.request.volume];
    const bool is_holder = model.fencing_number == grant.fencing_number && now_ < model.expiry_time;
    EXPECT_EQ(table_.renew_claim(grant.request.volume, grant.fencing_number, now_).has_value(),
              is_holder);
    if (is_holder) model.expiry_time = now_ + kClaimDuration;
  }

  void check_output() {
    const ClaimOutput output = table_.take_output();
    for (const ClaimGrant& grant : output.ended) {
      EXPECT_EQ(std::exchange(models_[grant.request.volume].fencing_number, 0),
                grant.fencing_number);
    }
    for (const auto& [ticket, grant] : output.answers) {
      ++answer_count_;
      if (!grant) continue;
      Model& model = models_[grant->request.volume];
      EXPECT_EQ(model.fencing_number, 0);
      EXPECT_GT(ticket, model.last_granted_ticket);
      EXPECT_GT(grant->fencing_number, grants_.empty() ? 0 : grants_.back().fencing_number);
      model = {grant->fencing_number, now_ + kClaimDuration, ticket};
      grants_.push_back(*grant);
    }
  }

  std::mt19937_64 random_;
  ClaimTable table_{0};
  TimePoint now_{1h};
  std::array<char, 6> connections_{};
  std::map<VolumeId, Model> models_;
  std::vector<ClaimGrant> grants_;
  uint64_t last_ticket_ = 0;
  uint64_t answer_count_ = 0;
};

TEST(ClaimSimulation, HoldersAreExclusiveOrderedAndFenced) {
  run_seeds(500, [](uint64_t seed) { ClaimSimulation(seed).run(); });
}

}  // namespace
}  // namespace cellfs::fileserver
