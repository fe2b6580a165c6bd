#include "rpc/server/load_sample.h"

#include <algorithm>

#include "rpc/refusal.h"

namespace cellfs::rpc {
namespace {

void add_usage(pb::LoadRow& row, const Usage& usage) {
  row.set_call_count(row.call_count() + usage.call_count);
  row.set_byte_count(row.byte_count() + usage.byte_count);
  row.set_cost_ns(row.cost_ns() + usage.cost.count());
  for (size_t reason = 0; reason < usage.refusal_counts.size(); ++reason) {
    if (usage.refusal_counts[reason] == 0) continue;
    const std::string label = get_refusal_label(static_cast<pb::RefusalReason>(reason));
    (*row.mutable_refusal_counts())[label] += usage.refusal_counts[reason];
  }
  for (size_t resource = 0; resource < usage.delay_counts.size(); ++resource) {
    if (const uint64_t count = usage.delay_counts[resource])
      (*row.mutable_delay_counts())[sched::kResourceLabels[resource]] += count;
  }
}

void keep_costliest_rows(google::protobuf::RepeatedPtrField<pb::LoadRow>& rows, int count) {
  std::sort(rows.pointer_begin(), rows.pointer_end(),
            [](const auto* left, const auto* right) { return left->cost_ns() > right->cost_ns(); });
  if (rows.size() > count) rows.DeleteSubrange(count, rows.size() - count);
}

}  // namespace

Usage& Usage::operator+=(const Usage& other) {
  call_count += other.call_count;
  byte_count += other.byte_count;
  cost += other.cost;
  std::ranges::transform(refusal_counts, other.refusal_counts, refusal_counts.begin(), std::plus());
  std::ranges::transform(delay_counts, other.delay_counts, delay_counts.begin(), std::plus());
  return *this;
}

Usage& LoadSample::get_handshake_usage() {
  return clients.try_emplace(0, Client{.user = "(handshakes)"}).first->second.usage;
}

void LoadSample::merge_sample(LoadSample other) {
  clients.merge(other.clients);
  for (const auto& [id, client] : other.clients) clients[id].usage += client.usage;
  for (const auto& [volume, usage] : other.volumes) volumes[volume] += usage;
}

pb::LoadReport LoadSample::build_report(size_t max_row_count) const {
  pb::LoadReport report;
  std::unordered_map<std::string, pb::LoadRow*> user_rows;
  for (const auto& [connection_id, client] : clients) {
    pb::LoadRow*& user_row = user_rows[client.user];
    if (user_row == nullptr) user_row = report.add_users();
    user_row->set_user(client.user);
    pb::LoadRow* client_row = report.add_clients();
    client_row->set_user(client.user);
    client_row->set_address(client.address);
    for (pb::LoadRow* row : {client_row, user_row, report.mutable_total()}) {
      add_usage(*row, client.usage);
      row->set_connection_count(row->connection_count() + 1);
    }
  }
  for (const auto& [volume, usage] : volumes) {
    pb::LoadRow& row = *report.add_volumes();
    row.set_volume_id(std::to_underlying(volume));
    add_usage(row, usage);
  }
  for (auto* rows : {report.mutable_users(), report.mutable_clients(), report.mutable_volumes()}) {
    keep_costliest_rows(*rows, max_row_count);
  }
  return report;
}

}  // namespace cellfs::rpc
