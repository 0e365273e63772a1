- name: Ask what the node runs
  ansible.builtin.shell: "{{ survey_script }}"
  register: survey
  changed_when: false
  ignore_unreachable: true
  any_errors_fatal: false # or the run would end before the next task

- name: Stop at a machine that cannot be reached
  ansible.builtin.fail:
    msg: >-
      {{ inventory_hostname }} cannot be reached at {{ ansible_host }}, so no further node is touched. {{ run_again }}
      To go on without it, add -e skip={{ inventory_hostname }}. ({{ survey.msg }})
  when: survey is unreachable
