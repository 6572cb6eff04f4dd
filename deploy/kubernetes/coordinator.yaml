# A leader and a standby. They settle which is which through the store, and workers find them there too.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: lockstep-coordinator
spec:
  replicas: 2
  strategy:
    # A third pod could share a node with the one that stays.
    rollingUpdate: {maxSurge: 0, maxUnavailable: 1}
  selector:
    matchLabels: {app.kubernetes.io/component: coordinator}
  template:
    metadata:
      labels: {app.kubernetes.io/component: coordinator}
    spec:
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          nodeTaintsPolicy: Honor
          labelSelector:
            matchLabels: {app.kubernetes.io/component: coordinator}
      # A hand-over takes 20 s at most.
      terminationGracePeriodSeconds: 30
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: coordinator
          image: lockstep
          args:
            - coordinator
            - --store=$(STORE)
            - --listen=0.0.0.0:7000
            - --advertise=$(POD_IP)
            - --http=0.0.0.0:7080
          envFrom:
            - configMapRef: {name: lockstep}
            - secretRef: {name: lockstep-store}
          env:
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
          ports:
            - {name: cluster, containerPort: 7000}
            - {name: http, containerPort: 7080}
          resources:
            requests: {cpu: "1", memory: 1Gi}
            limits: {memory: 1Gi}
          # Nothing answers until the store has.
          startupProbe:
            httpGet: {path: /healthz, port: http}
            periodSeconds: 2
            failureThreshold: 150
          # A standby is ready too, once it has read the log and could take over. If only the leader were, no rollout or
          # drain would ever finish.
          readinessProbe:
            httpGet: {path: /healthz/ready, port: http}
            timeoutSeconds: 5
          livenessProbe:
            httpGet: {path: /healthz, port: http}
            timeoutSeconds: 5
            failureThreshold: 6
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
---
# The job page. A standby redirects to the leader's pod.
apiVersion: v1
kind: Service
metadata:
  name: lockstep
spec:
  selector: {app.kubernetes.io/component: coordinator}
  ports:
    - {name: http, port: 7080, targetPort: http}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: lockstep-coordinator
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/component: coordinator}
