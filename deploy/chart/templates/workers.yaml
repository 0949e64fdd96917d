{{- range $name, $own := merge (dict "worker" dict) .Values.pools }}
{{- $group := dict "release" $.Release.Name "name" $name "role" "worker" }}
{{- range $settings := list $.Values.workers $own }}
{{- range $key, $value := $settings }}{{ $_ := set $group $key $value }}{{ end }}
{{- end }}
---
{{ include "twinrun.serviceAndBudget" $group }}
---
# Workers store nothing. They are a StatefulSet for the sake of its names, by which each finds its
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
            - {name: TWINRUN_WORKER_HTTP, value: "0.0.0.0:7480"}
{{- end }}
