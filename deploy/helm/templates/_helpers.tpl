{{/* The name of the Service, with which the other objects' names begin. */}}
{{- define "freshet.name" -}}
{{- contains "freshet" .Release.Name | ternary .Release.Name (print .Release.Name "-freshet") | trunc 57 | trimSuffix "-" -}}
{{- end -}}

{{/* The name in the certificate. Pods come and go, so it is the Service's, and clients are sent there. */}}
{{- define "freshet.host" -}}
{{ include "freshet.name" . }}.{{ .Release.Namespace }}.svc
{{- end -}}

{{- define "freshet.scheme" -}}
{{ empty .Values.tlsSecret | ternary "http" "https" }}
{{- end -}}

{{- define "freshet.selector" -}}
app.kubernetes.io/name: freshet
app.kubernetes.io/instance: {{ quote .Release.Name }}
{{- end -}}

{{- define "freshet.labels" -}}
{{ include "freshet.selector" . }}
app.kubernetes.io/managed-by: {{ .Release.Service }}
helm.sh/chart: {{ .Chart.Name }}-{{ .Chart.Version }}
{{- end -}}

{{/* The variables that all nodes have in common, as a map. */}}
{{- define "freshet.env" -}}
FRESHET_STORE: {{ required "set store to the bucket, such as s3://BUCKET/PREFIX" .Values.store | quote }}
FRESHET_MUST_EXIST: "true"
FRESHET_LISTEN: 0.0.0.0:4437
FRESHET_ADMIN_LISTEN: 0.0.0.0:4438
FRESHET_PEER_LISTEN: 0.0.0.0:4439
FRESHET_ADVERTISE: $(POD_IP):4439
FRESHET_URL: {{ include "freshet.scheme" . }}://{{ include "freshet.host" . }}:4437
FRESHET_THREADS: {{ quote .Values.cpus }}
FRESHET_MEMORY: {{ mul .Values.memoryGiB 768 }}MiB
FRESHET_LOG_FORMAT: json
{{- /* A handover can be over before the Service has stopped sending clients here. */}}
FRESHET_STOP_DELAY: 10s
{{- with .Values.logStores }}
{{- if not (has (len .) (list 1 3)) }}{{ fail "give logStores one bucket, or three" }}{{ end }}
FRESHET_LOG_STORE: {{ join "," . | quote }}
{{- end }}
{{- if .Values.tlsSecret }}
FRESHET_TLS_CERT: /etc/freshet/tls/tls.crt
FRESHET_TLS_KEY: /etc/freshet/tls/tls.key
FRESHET_PEER_CA: /etc/freshet/tls/ca.crt
FRESHET_PEER_NAME: {{ include "freshet.host" . }}
{{- else if ne (toString .Values.env.FRESHET_ALLOW_PLAINTEXT) "true" }}
{{- fail "set tlsSecret, or env.FRESHET_ALLOW_PLAINTEXT=true on a network that you trust" }}
{{- end }}
{{- if .Values.authConfigMap }}
FRESHET_AUTH_KEYS: /etc/freshet/auth/auth-keys.json
{{- else if not (or .Values.env.FRESHET_OIDC_ISSUER (eq (toString .Values.env.FRESHET_ALLOW_ANONYMOUS) "true")) }}
{{- fail "set authConfigMap, env.FRESHET_OIDC_ISSUER, or env.FRESHET_ALLOW_ANONYMOUS=true" }}
{{- end }}
{{- end -}}

{{/* What the pods of the nodes and of the Job have in common. */}}
{{- define "freshet.pod" -}}
serviceAccountName: {{ include "freshet.name" . }}
# Or a Service named freshet would put variables of its own among the FRESHET_ ones.
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  seccompProfile: {type: RuntimeDefault}
{{- with .Values.image.pullSecrets }}
imagePullSecrets:
  {{- range . }}
  - name: {{ quote . }}
  {{- end }}
{{- end }}
{{- with .Values.priorityClassName }}
priorityClassName: {{ quote . }}
{{- end }}
tolerations: {{ toJson .Values.tolerations }}
{{- end -}}

{{- define "freshet.container" -}}
image: "{{ required "set image.repository to where you have pushed the image" .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}"
envFrom:
  - secretRef: {name: {{ quote .Values.secret }}}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end -}}

{{/* A map of variables, as a container's list. */}}
{{- define "freshet.variables" -}}
{{- range $key, $value := . }}
- name: {{ quote $key }}
  value: {{ kindIs "string" $value | ternary $value (toJson $value) | quote }}
{{- end }}
{{- end -}}
