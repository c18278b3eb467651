# `fence NAME` was refused for an agent with several threads

Found by an independent test of the unreleased 0.3.0. All threads had one name, and `fence` refuses a name that several clients have.

Each thread after the first now has its number after the name. Test: `TwoThreads.EachHasANameThatCanBeFenced`.
