# TypeScript could not send a Temporal date

**Found by** a model that tested earlier fixes on real processes, with no fault.

**How it showed.** A Temporal date or a strict big.js amount in a body threw, and nothing was sent.

**Cause.** The check for invalid dates called `valueOf` on every object with a `toJSON`, and these throw there on purpose.

**Fix.** It asks only once `toJSON` has given null, and takes a throw for no. It costs nothing.

**Test.** "a value whose valueOf throws is sent as its toJSON gives it".
