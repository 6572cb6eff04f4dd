# Every connection is authenticated anyway; this keeps strangers from knocking. What leaves is not limited,
# since only you know where the store is.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: lockstep
spec:
  podSelector:
    matchLabels: {app.kubernetes.io/name: lockstep}
  policyTypes: [Ingress]
  ingress:
    - from:
        - podSelector:
            matchLabels: {app.kubernetes.io/name: lockstep}
      ports:
        - port: cluster
    # For Prometheus, and whoever else reads the page or the API.
    - from:
        - namespaceSelector:
            matchLabels: {lockstep-http: allowed}
      ports:
        - port: http
