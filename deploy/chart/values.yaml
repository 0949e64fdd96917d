# docs/operations/kubernetes.md has the steps that go with these.

keepers:
  # Required: an image of `twinrun`, from deploy/Containerfile.
  image: ""
  # At least as many as each shard has replicas: five for `twinrun init --replicas 5`.
  # Each needs a node of its own. Run `twinrun node drain` before you lower this.
  replicas: 3
  # The pause between two keepers' restarts. Name servers may give a pod's old address for so long.
  minReadySeconds: 30
  storage:
    size: 100Gi
    # Empty for the default class.
    class: ""
  # Starts the pods with no keeper in them, so that you can restore a backup onto their volumes.
  idle: false
  # A keeper sizes its index cache from the memory limit.
  resources:
    requests: {cpu: 2, memory: 8Gi}
    limits: {memory: 8Gi}
  # DoNotSchedule insists on an even spread over zones, and uses no node that has no zone.
  zoneSpread: ScheduleAnyway
  # These go into the pod as they are. So do envFrom, volumes, volumeMounts, nodeSelector,
  # tolerations, priorityClassName, imagePullSecrets and annotations, for workers too.
  args: []
  env: []

workers:
  # Required: an image of your program. Name it by its digest or by a tag that never moves, as only
  # identical executables form a crew.
  image: ""
  # Each needs a node of its own. Seven leave two crews of three while one restarts.
  # After you lower this, run `twinrun node remove` for each worker that has gone.
  replicas: 7
  minReadySeconds: 0
  # A worker stores one small file, so the least that the class allows is enough.
  storage:
    size: 1Gi
    class: ""
  # A worker restarts itself in good order at --memory-limit-mib, which is 1024. Allow twice that.
  resources:
    requests: {cpu: 1, memory: 2Gi}
    limits: {memory: 2Gi}
  zoneSpread: ScheduleAnyway
  args: []
  env: []

# More sets of workers, to run a second build beside the first. Each has the settings of `workers`,
# but for those that it names. For example: {next: {image: wallets:2}}
pools: {}
