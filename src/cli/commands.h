// Each function adds one group of subcommands, and is listed in main.cpp.
#pragma once

#include "cli/command.h"

namespace pagepool {

void declare_init(const Command& program);
void declare_keys(const Command& program);
void declare_tenant(const Command& program);
void declare_df(const Command& program);
void declare_bench(const Command& program);
void declare_directory(const Command& program);
void declare_directories(const Command& program);
void declare_etcd(const Command& program);
void declare_status(const Command& program);
void declare_top(const Command& program);
void declare_events(const Command& program);
void declare_movement(const Command& program);
void declare_absences(const Command& program);
void declare_failures(const Command& program);
void declare_settings(const Command& program);
void declare_upgrade(const Command& program);
void declare_up_and_down(const Command& program);
void declare_server(const Command& program);
void declare_agent(const Command& program);
void declare_region(const Command& program);
void declare_put_and_get(const Command& program);
void declare_checkpoints(const Command& program);

}  // namespace pagepool
