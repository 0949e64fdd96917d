# After a lost split, `recover` lists a whole call as half done

**Open,** with no test yet. The cause is not traced.

**Found by** the simulator, at `19d22550`. Nine of 1,000 seeds of `--lost-split --purses` from 881000000 fail.

**How it shows.** Those that end in 408, 639, 771, 821, 835 and 902 list a whole call. An operator who completes it by hand would move its money twice.
The one that ends in 535 has a void log item with no fault behind it. The other two were not recorded.

**Where to look.** `ab3f4798` made the search count a child's inherited history, and removed the checker's excuse for such runs.
