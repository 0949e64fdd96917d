# Prior work: what we take and what we reject

The problem: run one handler on several doubtful machines although it reads clocks, random numbers
and outside services, and let nothing out unless the copies agree. Three lines of work each solve a
part of it.

We read abstracts, manual pages and summaries, linked below, and no paper in full. Nothing here was
measured by us, and figures are the authors' own.

## One copy reads and the others replay

| System | What it does | We take | We reject |
| --- | --- | --- | --- |
| [Varan](https://srg.doc.ic.ac.uk/publications/15-varan-asplos.html) | Streams events between versions of a program, because a central monitor becomes the bottleneck as versions are added. Intercepts by rewriting binaries. | The stream. The lead records events on a tape without waiting, and the others follow. | Binary rewriting. Our boundary is a Rust context object, so a call has a meaning and a difference can be explained. The price is that a handler can go around it, which only a divergence or a lint shows. |
| [ReMon](https://github.com/stijn-volckaert/ReMon) | Pairs a full `ptrace` monitor with an in-process one that replicates about 70 system calls without telling it. | Two classes of call. Reads are replicated cheaply and checked later through a digest. Changes wait for every copy. | Copies on one host, which share the hardware that we doubt. |
| [dMVX](https://ar5iv.labs.arxiv.org/html/2011.02091) | Runs variants on separate hosts, finds that network exchanges dominate, and cuts the overhead from over 50% to 3.1% by monitoring fewer calls and by caching or avoiding replication. | Count round trips first. The clock and a random seed travel with the dispatch, so reading them costs no message. | Leaving calls unmonitored. A flipped bit can land in any call, and hashing one is nearly free. |
| VMware FT ([white paper](https://www.manualsdir.com/manuals/219353/vmware-vsphere-fault-tolerance-4.html?page=3), [summary of the paper](https://princemodi.me/post/vmware-ft)) | Logs a virtual machine's nondeterministic inputs and injects them into a backup at the same points. Only the primary is visible outside, and replay is for one processor. | Record inputs with their position, and not state. Tasks inside a handler run on one thread and wake in tape order. | A backup that only follows. That survives a crash, but a primary's wrong answer still goes out. |

## Compare what leaves

| System | What it does | We take | We reject |
| --- | --- | --- | --- |
| NonStop ([loose lockstep](https://www.manualshelf.com/manual/hp/hp-integrity-nonstop-h-series/nonstop-ns-series-planning-guide-h0603/page-18.html), [rendezvous](https://www.manualshelf.com/manual/hp/hp-integrity-nonstop-h-series/nonstop-ns14000-planning-guide-h0610/page-39.html)) | Two or three processors run at their own pace and meet at a unit that compares their output before it reaches the fabric. With three, the odd one out is taken offline. | Loose lockstep, comparison at the exit, and a choice of 2 or 3 copies. | Carrying on with two against one: workers store nothing, so a retry elsewhere is cheap. Also a trusted comparing unit, as ours runs on ordinary hardware. |
| [PLR](https://edge.seas.harvard.edu/publications/using-process-level-redundancy-exploit-multiple-cores-transient-fault-tolerance-0) | Compares redundant processes, and ignores faults that never change what the program does. Detection costs 16.9% on SPEC2000. | Compare behaviour (calls, writes and reply), never memory. | One machine and transient faults only. A core that is wrong the same way each time needs copies on distinct machines, and blame. |

## Those who commit do the checking

| System | What it does | We take | We reject |
| --- | --- | --- | --- |
| [Eve](http://www.cs.utexas.edu/lasr/paper.php?uid=47) | Executes batches concurrently, then verifies that replicas agree. If not, it rolls back and runs them in sequence. An application's rules keep conflicting requests apart. | Execute first and agree afterwards, in batches. The entity is our rule for keeping requests apart. | Letting real interleavings differ and treating that as normal. We want a divergence to be evidence, so the order is recorded. |
| Hyperledger Fabric ([read-write sets](https://hyperledger-fabric.readthedocs.io/en/release-2.2/readwrite.html), [flow](https://hyperledger.github.io/fabric-x/concepts/transaction-flow/)) | Endorsers execute, a service orders, and each committer validates endorsements and read versions on its own database. | Stateless execution, attestations in the log, and every replica checking them on its own data. | Optimistic version checks, which void most work on a hot key: our leader orders an entity's invocations before they run. Inputs are tied by seals, since versions repeat after a void. Signatures too: we guard against accidents, and a hash bound to a name does that. |

## What we did not find

Nothing that we read says how an outside effect stays at most once when the machine that sends it
may pause and wake. Claims, and tokens that sending destroys, are our answer to that.
