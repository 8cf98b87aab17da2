apiVersion: v1
kind: Service
metadata:
  name: {{ include "freshet.name" . }}
  labels: {{- include "freshet.labels" . | nindent 4 }}
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  selector: {{- include "freshet.selector" . | nindent 4 }}
  ports:
    - {name: clients, port: 4437, targetPort: clients}
---
# Names every pod, ready or not, for Prometheus.
apiVersion: v1
kind: Service
metadata:
  name: {{ include "freshet.name" . }}-nodes
  labels: {{- include "freshet.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "freshet.selector" . | nindent 4 }}
  ports:
    - {name: admin, port: 4438, targetPort: admin}
