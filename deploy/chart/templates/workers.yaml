{{- range $name, $own := merge (dict "worker" dict) .Values.pools }}
{{- $group := dict "release" $.Release.Name "name" $name "role" "worker" }}
{{- range $settings := list $.Values.workers $own }}
{{- range $key, $value := $settings }}{{ $_ := set $group $key $value }}{{ end }}
{{- end }}
{{- $_ := set $group "volumes" (append ($group.volumes | default list) (dict "name" "fences" "emptyDir" dict)) }}
{{- $_ := set $group "volumeMounts" (append ($group.volumeMounts | default list) (dict "name" "fences" "mountPath" "/var/lib/twinrun-worker")) }}
---
{{ include "twinrun.serviceAndBudget" $group }}
---
# Workers store no data. They are a StatefulSet for the sake of its names, by which each finds its
# credentials, and a restart with a new image counts as a deployment.
apiVersion: apps/v1
kind: StatefulSet
metadata: {{- include "twinrun.metadata" $group | nindent 2 }}
spec:
  {{- include "twinrun.statefulSet" $group | nindent 2 }}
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
            # Here it notes which of the keepers' disks have been replaced.
            - {name: STATE_DIRECTORY, value: /var/lib/twinrun-worker}
            - {name: TWINRUN_WORKER_HTTP, value: "0.0.0.0:7480"}
{{- end }}
