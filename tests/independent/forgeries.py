"""Ways to spoil a clean record. Each must break the rule that it is listed under, and each rule has one."""

import copy
from collections.abc import Callable
from typing import Any

from job import Plan
from judge import RULES, Rule, bursts, collectives, endings, epochs, messages, processes, rollbacks, streams
from record import Entry, Facts, Record

PLAN_TO_FORGE = Plan(
    places={"home": 2, "east": 2, "west": 1},
    is_elastic=True,
    is_deadly=False,
    sends="confirmed",
    has_send_timeout=False,
    bytes_max=100_000,
    features=["collect", "baton", "ping-pong", "halo", "parts", "notes", "trees", "forcing"],
    ending="finish",
)

Forgery = Callable[[Record], object]


def first(record: Record, kind: str) -> Entry:
    return next(entry for entry in record.entries if entry.kind == kind)


def change(kind: str, word: int, text: str) -> Forgery:
    def forge(record: Record) -> None:
        entry = first(record, kind)
        words = [*entry.words]
        words[word] = text
        record.entries[record.entries.index(entry)] = entry._replace(words=words)

    return forge


def turn_a_trial_round(record: Record) -> None:
    """A write that worked meets a read-only disk, or the reverse."""
    change("tried", 2, "0" if first(record, "tried").words[2] == "30" else "30")(record)


def trespass_unhindered(record: Record) -> None:
    entry = next(entry for entry in record.entries if entry.node.startswith("east"))
    record.entries.append(entry._replace(kind="tried", words=["unnamed", entry.node, "0"]))


def invent(*lines: str) -> Forgery:
    def forge(record: Record) -> None:
        for kind, *words in map(str.split, lines):
            record.entries.append(first(record, "barrier")._replace(kind=kind, words=words))

    return forge


def fail_after_a_strike(cause: str, status: int) -> Forgery:
    """A rank exits with 9, and a node is struck as the job ends."""

    def forge(record: Record) -> None:
        invent("obeying exit")(record)
        record.account["faults"].append({"kind": "kill", "hosts": ["east-0"], "began": 0, "lethal": True})
        record.stderr.append(f"causeway: job j failed: rank 4 (m4) on east-0 exited with status 9{cause}")
        record.account["status"] = status
        record.account["epochs"] = record.account["epochs"][:1]

    return forge


def repeat(kind: str) -> Forgery:
    return lambda record: record.entries.append(first(record, kind))


def drop(kind: str) -> Forgery:
    return lambda record: record.entries.remove(first(record, kind))


def last_done(record: Record, command: str) -> dict[str, Any]:
    resizes = reversed(record.account["resizes"])
    return next(resize for resize in resizes if resize["words"][0] == command and resize["status"] == 0)


def swap_two_messages(record: Record) -> None:
    seen: dict[tuple[int, int], int] = {}
    for at, entry in enumerate(record.entries):
        if entry.kind == "received" and entry.words[1] == "0":
            earlier_at = seen.setdefault((entry.client, entry.values[0] >> 19), at)
            if earlier_at != at:
                earlier = record.entries[earlier_at]
                record.entries[at] = entry._replace(words=earlier.words[:2] + entry.words[2:])
                record.entries[earlier_at] = earlier._replace(words=entry.words[:2] + earlier.words[2:])
                return


def return_a_delivered_message(is_synchronous: bool) -> Forgery:
    def forge(record: Record) -> None:
        ledger = messages.ledger(Facts(record)).items()
        for tag, sent in ledger:
            if sent.deliveries and sent.completion and sent.is_synchronous == is_synchronous:
                invent(f"returned {tag} {sent.size} {sent.digest}")(record)
                return

    return forge


def cut_west_off_throughout(record: Record) -> None:
    """Until the first resize, no rank changes its domain."""
    until = record.account["resizes"][0]["began"]
    record.account["faults"].append({"domain": "west", "certain_from": 0, "certain_until": until, "lethal": False})


def cut_during_the_last_join(record: Record) -> None:
    join = last_done(record, "join")
    times = {"certain_from": join["began"] - 1, "certain_until": join["ended"] + 1}
    record.account["faults"].append({"domain": "east", "lethal": False} | times)


def refuse_what_was_done(record: Record) -> None:
    last_done(record, "join").update(status=3, answer={"outcome": "refused"})


def call_a_leave_a_death(record: Record) -> None:
    record.account["epochs"][last_done(record, "leave")["answer"]["epoch"]]["change"] = "failure"


def kill_a_leaver(leave_status: int, run_status: int) -> Forgery:
    def forge(record: Record) -> None:
        leavers = Facts(record).leavers
        record.entries = [entry for entry in record.entries if entry.kind != "exit" or entry.client not in leavers]
        for resize in record.account["resizes"]:
            resize["status"] = resize["status"] or leave_status
        record.account["status"] = run_status

    return forge


def hear_from_the_dead(record: Record) -> None:
    """The last leavers are said to have died, and a survivor to have known that from the start."""
    call_a_leave_a_death(record)
    invent(f"barrier {len(record.account['epochs']) - 1} 0 0")(record)


def lose_a_node_unnoticed(record: Record) -> None:
    began = first(record, "barrier").time - endings.DEATH_KNOWN_SECONDS
    record.account["faults"].append({"hosts": ["west-0"], "began": began, "lethal": False, "is_timed": True})


def run_on_another_node(record: Record) -> None:
    entry = first(record, "barrier")
    record.entries[record.entries.index(entry)] = entry._replace(node="north-0")


def time_out(seconds: float, is_calm: bool) -> Forgery:
    """The first send that timed out had waited this long."""

    def forge(record: Record) -> None:
        message = next(sent for sent in messages.ledger(Facts(record)).values() if sent.error == messages.TIMED_OUT)
        assert message.completion
        at = record.entries.index(message.completion)
        record.entries[at] = message.completion._replace(time=message.post.time + seconds)
        if is_calm:
            record.account["faults"].clear()

    return forge


def drop_a_forgotten_message(record: Record) -> None:
    facts = Facts(record)
    sent = (sent for sent in messages.ledger(facts).values() if {sent.post.client, sent.receiver} <= facts.intact)
    record.entries.remove(next(message.deliveries[0] for message in sent if message.forgotten and message.deliveries))


def drop_a_partitioned_message(record: Record) -> None:
    facts = Facts(record)
    sent = (sent for sent in messages.ledger(facts).values() if {sent.post.client, sent.receiver} <= facts.intact)
    record.entries.remove(next(it.deliveries[0] for it in sent if it.lane == messages.PARTITIONED and it.deliveries))


def drop_a_message_from_the_dead(record: Record) -> None:
    record.entries.remove(
        next(it.deliveries[0] for it in messages.messages_from_the_dead(Facts(record)) if it.deliveries)
    )


def hush(words: str) -> Forgery:
    def forge(record: Record) -> None:
        record.stderr = [line for line in record.stderr if words not in line]

    return forge


def report_nothing_unknown(record: Record) -> None:
    record.entries = [entry for entry in record.entries if entry.kind != "unknown"]


def call_a_survivors_message_unknown(record: Record) -> None:
    facts = Facts(record)
    tag = next(tag for tag, message in messages.ledger(facts).items() if message.receiver in facts.intact)
    invent(f"unknown with tag {tag}")(record)


def hide_a_dead_sender(record: Record) -> None:
    """In the first message from it, when no barrier has dropped it."""
    facts = Facts(record)
    sent = (sent for sent in messages.ledger(facts).values() if facts.members[sent.post.client] in facts.departures)
    entry = next(message.deliveries[0] for message in sent if message.deliveries)
    words = [*entry.words[:4], str(messages.UNDEFINED), *entry.words[5:]]
    record.entries[record.entries.index(entry)] = entry._replace(words=words)


def prolong_the_cuts(record: Record) -> None:
    for cut in Facts(record).cuts:
        cut["certain_until"] += 60


def buffer_through_the_cuts(record: Record) -> None:
    """No other send's end is left to break the rule."""
    prolong_the_cuts(record)
    record.entries = [entry for entry in record.entries if entry.kind != "sent"]


def complete_a_send_to_the_mover(record: Record) -> None:
    """At once, and from the domain that it left. A mover may be silent all through the cut, so its arrival is forged too."""
    facts = Facts(record)
    cut = facts.cuts[-1]
    began = cut["certain_from"]
    stayers = [client for client in facts.members if facts.domains(client, began, cut["certain_until"]) == {"east"}]
    mover = next(client for client, log in facts.logs.items() if log[0].domain == "east" and client != stayers[0])
    sent = next(
        sent for sent in messages.ledger(facts).values() if (sent.post.client, sent.receiver) == (stayers[0], mover)
    )
    record.entries = [entry for entry in record.entries if entry.client != mover or entry.time < began]
    record.entries += [
        facts.logs[mover][0]._replace(time=began + 0.01, node="home-0", kind="waiting", words=[]),
        sent.post._replace(time=began + 0.02),
        sent.post._replace(time=began + 0.03, kind="sent", words=[sent.post.words[0], "0"]),
    ]


def take_back_all(record: Record) -> None:
    """In the first rollback, and although no node was lost."""
    record.account["faults"].clear()
    record.abandoned.append((rollbacks.times(Facts(record))[0] + 1e-6, record.entries[:2]))


def take_back_what_came_before_a_release(record: Record) -> None:
    """It came after the last `snapshot`, so only the resize speaks for it."""
    record.stderr.clear()
    release = next(resize for resize in record.account["resizes"] if "precedes_a_loss" in resize)
    entry = record.entries[0]._replace(time=release["began"] - 1e-3)
    rollback = next(time for time in rollbacks.times(Facts(record)) if time > release["ended"])
    record.abandoned.append((rollback + 1e-6, [entry, entry]))


def receive_from_an_abandoned_timeline(record: Record) -> None:
    facts = Facts(record)
    abandoned = {entry.values[0]: entry for _, entries in record.abandoned for entry in entries if entry.kind == "post"}
    # The shortest messages have no room for anything that differs.
    abandoned = {tag: post for tag, post in abandoned.items() if post.values[3] > 16}
    repeated = (entry for entry in facts.of["received"] if entry.values[0] in abandoned)
    # With a message that is the same in both timelines, nothing would be forged.
    entry = next(entry for entry in repeated if entry.words[5:] != abandoned[entry.values[0]].words[3:5])
    words = [*entry.words[:5], *abandoned[entry.values[0]].words[3:5]]
    record.entries[record.entries.index(entry)] = entry._replace(words=words)


def write_on_in_an_abandoned_timeline(record: Record) -> None:
    record.entries += record.abandoned[0][1][-1:]


def find_a_tree_changed(kind: str) -> Forgery:
    def forge(record: Record) -> None:
        entry = Facts(record).of[kind][-1]
        record.entries.append(entry._replace(words=["found", "mode:0", *entry.words[2:]]))

    return forge


def share_a_pid(record: Record) -> None:
    record.entries.append(first(record, "barrier")._replace(client=-1))


def fail_a_spawn_in_the_calm(record: Record) -> None:
    record.account.update(faults=[], resizes=[])
    invent("spawning -1", "spawned -1 26")(record)


def replay_with_another_input(record: Record) -> None:
    entry = first(record, "steered")
    record.abandoned.append((entry.time, [entry._replace(words=[entry.words[0], "1"])]))


def leave_the_spare_idle(record: Record) -> None:
    began = next(fault["began"] for fault in record.account["faults"] if fault.get("has_spare"))
    for epoch in record.account["epochs"]:
        for seat in epoch["ranks"] if rollbacks.time_of(epoch) > began else []:
            seat["node"] = "home-0"


def stay_after_a_shrink(record: Record) -> None:
    next(resize for resize in record.account["resizes"] if resize["words"][0] == "shrink")["ended"] = 0


def take_from_a_refused_offer(record: Record) -> None:
    grow = last_done(record, "grow")
    record.stderr.append(f"causeway: epoch {grow['answer']['epoch']} takes 3 nodes in west from the offer")
    grow.update(status=3, answer={"outcome": "refused"})


Forgeries = list[tuple[Rule, Forgery]]

OF_A_DRAWN_JOB: Forgeries = [
    (messages.what_arrives_was_sent, change("received", 6, "1")),
    (messages.what_arrives_was_sent, change("received", 0, "0")),
    (messages.a_message_has_at_most_one_fate, repeat("received")),
    (messages.a_message_has_at_most_one_fate, return_a_delivered_message(is_synchronous=False)),
    (messages.no_message_is_lost, drop("received")),
    (messages.no_message_is_lost, drop_a_partitioned_message),
    (messages.messages_keep_their_order, swap_two_messages),
    (messages.a_status_names_the_sender, change("received", 4, "99")),
    (messages.a_send_fails_only_for_cause, change("sent", 1, "101")),
    (messages.a_receive_fails_only_for_cause, invent("unreceived 0 -1 101")),
    (messages.a_synchronous_send_waits_for_its_receive, return_a_delivered_message(is_synchronous=True)),
    (messages.no_send_succeeds_across_a_cut, cut_west_off_throughout),
    (epochs.epochs_form_a_chain, lambda record: record.account["epochs"][1].update(previous="0")),
    (epochs.epochs_form_a_chain, lambda record: record.account["epochs"][-1]["ranks"].reverse()),
    (epochs.all_see_the_same_worlds, change("world", 1, "99")),
    (epochs.all_see_the_same_worlds, change("world", -1, "99")),
    (epochs.all_see_the_same_worlds, change("barrier", 2, "99")),
    (epochs.one_copy_of_a_rank_runs, repeat("line")),
    (epochs.one_copy_of_a_rank_runs, run_on_another_node),
    (epochs.one_copy_of_a_rank_runs, change("barrier", 4, "0")),
    (epochs.outcomes_are_true, refuse_what_was_done),
    (epochs.outcomes_are_true, lambda record: last_done(record, "join").update(words=["join", "west:2"])),
    (epochs.done_means_adopted, lambda record: last_done(record, "leave").update(ended=0)),
    (epochs.a_released_node_is_empty, lambda record: last_done(record, "leave").update(occupied=["home-0"])),
    (epochs.no_resize_succeeds_across_a_cut, cut_during_the_last_join),
    (collectives.sums_follow_the_documented_tree, change("sum", 2, "0x1p0")),
    (collectives.a_barrier_waits_for_all, invent("call -1 1 0 2", "entered -1", "passed -1")),
    (collectives.what_is_got_was_offered, change("got", 3, "1")),
    (collectives.a_call_fails_only_after_a_death, invent("failed Allreduce 101 1")),
    (collectives.each_access_to_a_window_counts_once, invent("ticket 0 0", "ticket 0 0")),
    (collectives.each_access_to_a_window_counts_once, invent("ticket 0 0", "ticket 0 2")),
    (collectives.all_children_start_or_none, invent("spawned 1 0", "child 1")),
    (collectives.a_child_speaks_once, lambda record: record.stderr.extend(["[9] a child speaks"] * 2)),
    (collectives.a_child_speaks_once, invent("child 1")),
    (streams.output_is_whole_and_in_order, lambda record: record.stdout.pop()),
    (streams.output_is_whole_and_in_order, lambda record: record.stdout.append(record.stdout[0])),
    (streams.output_is_whole_and_in_order, lambda record: record.stdout.append(record.stdout.pop() + "z")),
    (streams.files_hold_every_write_once, lambda record: record.files.update(common=record.files["common"] * 2)),
    (streams.files_hold_every_write_once, lambda record: record.files.pop("own-0")),
    (streams.files_hold_the_last_timeline, change("line", 1, "-1")),
    (streams.a_write_comes_before_a_later_message, change("saw", 3, "0")),
    (streams.a_write_comes_before_a_later_message, change("saw", 4, "0")),
    (streams.a_write_comes_before_a_later_message, change("saw", 5, "0")),
    (streams.a_reopened_input_is_the_newest, change("forced", 2, "0")),
    (streams.one_rank_takes_a_file, invent("claimed -1 0", "claimed -1 0")),
    (streams.one_rank_takes_a_file, invent("claimed -1 2")),
    (streams.a_file_is_read_on_at_the_same_byte, repeat("read")),
    (streams.a_file_is_read_on_at_the_same_byte, invent("read 1000 0 0")),
    (streams.input_goes_on_at_the_same_byte, repeat("input")),
    (streams.a_signal_reaches_each_rank_once, lambda record: record.account.update(signalled=0)),
    (processes.clocks_neither_go_back_nor_leap, change("clocks", 4, "1e9")),
    (processes.clocks_neither_go_back_nor_leap, change("clocks", 2, "-1000")),
    (processes.memory_stays_as_it_was_left, change("memory", 1, "-1")),
    (processes.only_a_remote_nodes_own_disk_is_read_only, turn_a_trial_round),
    (processes.only_a_remote_nodes_own_disk_is_read_only, trespass_unhindered),
    (processes.a_file_keeps_its_identity, change("identity", 0, "-1")),
    (processes.a_temporary_file_follows_its_rank, change("temporary", 1, "-1")),
    (processes.names_stay_as_they_were_left, find_a_tree_changed("temporary-tree")),
    (processes.names_stay_as_they_were_left, find_a_tree_changed("served-tree")),
    (processes.no_two_ranks_have_one_pid, share_a_pid),
    (endings.the_exit_status_is_true, invent("tried unnamed east-0 30")),
    (rollbacks.a_rollback_is_announced, lambda record: record.abandoned.append((0, record.entries[:1]))),
    (endings.nothing_hangs, lambda record: last_done(record, "leave").update(status=4)),
    (endings.no_daemon_crashes, lambda record: record.account["crashed"].append("home-0")),
    (endings.nobody_dies_without_cause, call_a_leave_a_death),
    (endings.the_exit_status_is_true, lambda record: record.account.update(status=1)),
    (endings.the_exit_status_is_true, drop("finalised")),
    (endings.the_exit_status_is_true, invent("obeying crash")),
    (endings.the_exit_status_is_true, fail_after_a_strike("", 1)),
    (endings.the_exit_status_is_true, fail_after_a_strike("; what ranks last wrote on east-0 may be missing", 9)),
    (endings.a_killed_leaver_is_no_success, kill_a_leaver(leave_status=0, run_status=137)),
    (endings.a_killed_leaver_is_no_success, kill_a_leaver(leave_status=1, run_status=0)),
    (endings.a_death_is_known_in_time, lose_a_node_unnoticed),
    (endings.the_dead_are_fenced, hear_from_the_dead),
]

OF_AN_AIMED_JOB: Forgeries = [
    (messages.a_send_times_out_only_in_a_fault, time_out(0.1, is_calm=False)),
    (messages.a_send_times_out_only_in_a_fault, time_out(2, is_calm=True)),
    (messages.no_message_is_lost, drop_a_forgotten_message),
    (messages.a_send_fails_only_for_cause, change("freed", 1, "112")),
    (messages.a_message_for_the_dead_is_reported, report_nothing_unknown),
    (messages.a_message_for_the_dead_is_reported, call_a_survivors_message_unknown),
    (messages.a_message_for_the_dead_is_reported, hush("which has left")),
    (messages.a_confirmed_message_outlives_its_sender, drop_a_message_from_the_dead),
    (messages.a_confirmed_message_outlives_its_sender, hush("which had died")),
    (messages.no_send_succeeds_across_a_cut, buffer_through_the_cuts),
    (messages.a_status_names_the_sender, hide_a_dead_sender),
    (messages.no_send_succeeds_across_a_cut, complete_a_send_to_the_mover),
    (collectives.no_call_gives_across_a_cut, prolong_the_cuts),
]

OF_A_RECOVERING_JOB: Forgeries = [
    (rollbacks.only_a_loss_causes_a_rollback, lambda record: record.account["faults"].clear()),
    (rollbacks.only_a_loss_causes_a_rollback, lambda record: record.account["plan"].update(snapshots="off")),
    (rollbacks.a_rollback_is_announced, lambda record: record.stderr.clear()),
    (rollbacks.a_safe_snapshot_is_kept, take_back_all),
    (rollbacks.a_safe_snapshot_is_kept, take_back_what_came_before_a_release),
    (rollbacks.a_loss_fails_no_spawn, fail_a_spawn_in_the_calm),
    (messages.what_arrives_was_sent, receive_from_an_abandoned_timeline),
    (epochs.one_copy_of_a_rank_runs, write_on_in_an_abandoned_timeline),
    (
        epochs.outcomes_are_true,
        lambda record: last_done(record, "shrink").update(words=["shrink", "home", "--abandon"]),
    ),
]

OF_A_BURSTING_JOB: Forgeries = [
    (bursts.tied_ranks_share_their_memory, repeat("counted")),
    (bursts.tied_ranks_share_their_memory, drop("counted")),
    (bursts.a_job_keeps_to_its_offer, lambda record: record.account["resizes"][0].update(words=["grow", "east:1"])),
    (bursts.a_job_keeps_to_its_offer, stay_after_a_shrink),
    (epochs.outcomes_are_true, take_from_a_refused_offer),
    (bursts.a_spare_takes_a_lost_nodes_ranks, leave_the_spare_idle),
    (bursts.held_output_is_never_withdrawn, lambda record: record.markers.append("causeway: rank 0 differs")),
    (bursts.output_is_the_last_timelines, change("line", 1, "-1")),
    (bursts.a_replay_finds_the_same_inputs, replay_with_another_input),
    (bursts.a_kept_job_says_so, lambda record: record.account["lives"][0].update(status=0)),
]

FORGERIES = {
    "drawn": OF_A_DRAWN_JOB,
    "aimed": OF_AN_AIMED_JOB,
    "recovering": OF_A_RECOVERING_JOB,
    "bursting": OF_A_BURSTING_JOB,
}


def overlooked(clean: Record, kind: str) -> list[str]:
    forged = {rule for forgeries in FORGERIES.values() for rule, _ in forgeries}
    missed = [f"{rule.__name__} has no forgery" for rule in set(RULES) - forged]
    for number, (rule, forge) in enumerate(FORGERIES[kind]):
        parts = {name: copy.copy(part) for name, part in vars(clean).items()}
        record = Record(**parts | {"account": copy.deepcopy(clean.account)})
        forge(record)
        if not any(rule(Facts(record))):
            missed.append(f"forgery {number}, for {rule.__name__}")
    return missed
