{{- range $name, $own := merge (dict "worker" dict) .Values.pools }}
{{- $group := dict "release" $.Release.Name "name" $name "role" "worker" }}
{{- range $settings := list $.Values.workers $own }}
{{- range $key, $value := $settings }}{{ $_ := set $group $key $value }}{{ end }}
{{- end }}
{{- /* `helm upgrade --reuse-values` gives no `storage` to a release that began with an earlier chart. */}}
{{- $storage := merge dict ($own.storage | default dict) ($.Values.workers.storage | default dict) (dict "size" "1Gi") }}
{{- $_ := set $group "volumeMounts" (append ($group.volumeMounts | default list) (dict "name" "fences" "mountPath" "/var/lib/twinrun-worker")) }}
---
{{ include "twinrun.serviceAndBudget" $group }}
---
# Each worker finds its credentials by its pod's name, and a restart with a new image counts as a deployment.
apiVersion: apps/v1
kind: StatefulSet
metadata: {{- include "twinrun.metadata" $group | nindent 2 }}
spec:
  {{- include "twinrun.statefulSet" $group | nindent 2 }}
  # A worker stores only which of the keepers' disks have been replaced. That must outlive its pod, as
  # those disks could otherwise serve again after a rollout.
  {{- include "twinrun.claim" (list "fences" $storage) | nindent 2 }}
  template:
    metadata: {{- include "twinrun.podMetadata" $group | nindent 6 }}
    spec:
      # A worker finishes its open effects on SIGTERM. Killing it sooner would leave them unknown.
      terminationGracePeriodSeconds: 120
      {{- include "twinrun.pod" $group | nindent 6 }}
      containers:
        - name: worker
          args: {{ toJson $group.args }}
          # There is no liveness probe, as a worker restarts itself, and first saves its answers.
          readinessProbe:
            httpGet: {path: /healthz, port: 7480}
            periodSeconds: 1
            timeoutSeconds: 3
          volumeMounts: {{- include "twinrun.mounts" $group | nindent 12 }}
          {{- include "twinrun.container" $group | nindent 10 }}
            - {name: STATE_DIRECTORY, value: /var/lib/twinrun-worker}
            - {name: TWINRUN_WORKER_HTTP, value: "0.0.0.0:7480"}
{{- end }}
