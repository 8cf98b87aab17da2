{{- /* Only the installation creates the cluster. The pod lacks the nodes' labels, so no Service leads to it. */}}
{{- if .Release.IsInstall }}
{{- $env := mergeOverwrite (dict "FRESHET_STORE" .Values.store) .Values.env }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ include "freshet.name" . }}-init
  labels: {{- include "freshet.labels" . | nindent 4 }}
spec:
  # A missing secret or right may take a while to mend, and no upgrade brings the Job back.
  backoffLimit: 1000
  template:
    metadata:
      labels: {{ toJson .Values.podLabels }}
      annotations: {{ toJson .Values.podAnnotations }}
    spec:
      {{- include "freshet.pod" . | nindent 6 }}
      restartPolicy: OnFailure
      nodeSelector: {{ toJson .Values.nodeSelector }}
      containers:
        - name: freshet
          {{- include "freshet.container" . | nindent 10 }}
          args: [init]
          env: {{- include "freshet.variables" $env | nindent 12 }}
          resources:
            requests: {cpu: 100m, memory: 256Mi}
            limits: {memory: 256Mi}
{{- end }}
