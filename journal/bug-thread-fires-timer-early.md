
**Two leads, checked by reading.** A model suspected that two timers with equal delays can swap. They can: a leader that is 4 s fast puts off the timer of a handler that computed for over 2 s, and the next
leader does not put off the next one. Under one leader they cannot, as both the entity's clock and the entry's time only rise. No promise orders timers that are due at different times, and neither fires early.
Making the entries' times rise across leaders was rejected, as one wrong clock would then put off every later timer. The manual now says so, and gives the limit of 60 s, which never makes a timer due before `now()` plus its delay.
