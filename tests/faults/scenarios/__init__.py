"""Each scenario hurts a pool under recorded load. Trial.judge() then checks the record."""

from collections.abc import Callable
from functools import partial

from tests.faults.harness.trial import Trial
from tests.faults.scenarios import (agents, block_device, checks, damage, directories, hosts, interfaces,
                                    leases, lives, operations, overload, returns, room, seals, servers,
                                    sickness, small_operations, volume)

Scenario = Callable[[Trial], None]

PLAIN: list[Scenario] = [
    checks.server_dies_with_the_directories,
    checks.check_with_servers_paused,
    directories.directories_gone_for_a_minute,
    directories.publish_held,
    directories.directories_restarted_in_turn,
    servers.overlapping_faults,
    servers.primary_cut_off_with_a_reader,
    servers.primary_and_reader_clocks_stop,
    servers.crashes_in_turn,
    servers.crash_after_a_move,
    servers.no_backup_left,
    servers.pause_then_crash,
    servers.crash_then_pause,
    servers.two_crashes_then_restart,
    servers.two_crashes_then_declare_dead,
    servers.both_replicas_paused,
    overload.crash_under_overload,
    returns.second_faults_in_returns,
    returns.server_flaps,
    returns.server_returns,
    returns.server_returns_to_a_full_pool,
    room.room_only_beside_the_survivor,
    room.full_backups_relieved,
    room.crash_after_full_backups_are_relieved,
    hosts.host_cut_past_its_lease,
    hosts.host_paused_past_its_lease,
    hosts.host_paused_with_its_clock,
    hosts.host_cut_from_most_servers,
    hosts.host_cut_from_the_directories,
    hosts.host_fenced,
    agents.guest_paused_and_guest_fenced,
    agents.agent_killed_and_stopped,
    agents.guests_scribble_flood_and_die,
    lives.pool_made_again,
    lives.pool_made_again_under_nbdkit,
    lives.old_server_beside_a_new_pool,
    hosts.answers_lost_across_a_move,
    interfaces.other_interfaces,
    block_device.nbd_paused_past_its_lease,
    block_device.nbd_flush_after_an_error,
    leases.host_paused_behind_a_slow_link,
    leases.region_dropped_out_of_reach,
    leases.primary_and_reader_restored,
    seals.region_sealed_under_load,
    seals.cached_region_dropped,
    sickness.full_server_closed_to_hosts,
    sickness.new_server_closed_to_hosts,
    sickness.server_closed_to_the_only_host,
    sickness.server_stutters,
    sickness.server_loses_packets,
    sickness.server_loses_packets_to_agents,
    sickness.replacement_without_an_address,
    sickness.one_host_has_a_bad_network,
    sickness.every_link_is_slow,
    small_operations.small_batches_through_a_drain_and_a_crash,
    volume.batch_of_the_largest_size,
    volume.doubts_left_by_idle_clients,
    damage.bits_flipped_in_memory,
    damage.bits_flipped_on_the_wire,
    damage.full_target,
    damage.peers_stop_reading,
    damage.host_asks_without_reading,
    operations.region_dropped_in_a_drain,
    operations.verdict_kept_from_the_source,
    operations.hot_drain_with_short_writes,
]

SCENARIOS: dict[str, Scenario] = {
    **{f"{victim}_hurt_in_fill": partial(operations.hurt_in_fill, victim=victim)
       for victim in ("source", "target", "host", "leader")},
    **{f"{victim}_hurt_in_move": partial(operations.hurt_in_move, victim=victim)
       for victim in ("source", "target", "backup", "host", "leader")},
    **{scenario.__name__: scenario for scenario in PLAIN},
    "primary_paused": partial(servers.primary_paused, stopping_clocks=False),
    "primary_paused_with_its_clock": partial(servers.primary_paused, stopping_clocks=True),
}
