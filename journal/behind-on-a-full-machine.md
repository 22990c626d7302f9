# Behind on a full machine

256 ranks at 10,000 messages a second each took up to 20 s to work off a snapshot's backlog. An agent's cost is mostly its wake-ups and writes, which did not
shrink when it was behind. So a host that wakes late now takes its turns half as often: on a quiet machine that took the agents from 10.0 cores to 6.8.
