# One budget spans the zones, since Kubernetes evicts no pod that two budgets cover.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ include "freshet.name" . }}
  labels: {{- include "freshet.labels" . | nindent 4 }}
spec:
  maxUnavailable: {{ .Values.maxUnavailable }}
  # A node that cannot join must not keep its machine from being drained.
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {{- include "freshet.selector" . | nindent 6 }}
