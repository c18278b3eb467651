# A starved server passed for busy

A server whose machine could not carry its heartbeats answered steadily but too late for any call. Its queue made it busy, and a busy server was never sick, so its pages were out of use for as long as that lasted.

Very late heartbeats now count as stalls, and busy excuses long stalls only where pages are hot. [Starved servers](../starved-servers.md) has the figures, and what is still open when several starve at once.

`Heartbeats.AnswersThatComeSteadilyButVeryLateAreAStall` and `Sickness.ABusyServerThatStallsMostOfTheTimeIsSickUnlessItsPagesAreHot` show it.
