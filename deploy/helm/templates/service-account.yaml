apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ include "freshet.name" . }}
  labels: {{- include "freshet.labels" . | nindent 4 }}
  annotations: {{ toJson .Values.serviceAccount.annotations }}
automountServiceAccountToken: false
